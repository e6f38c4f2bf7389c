/// A lane's ledger: its records, and the rules that say which of them count.
@NullMarked
package dev.tidewater.core.ledger;

import org.jspecify.annotations.NullMarked;
