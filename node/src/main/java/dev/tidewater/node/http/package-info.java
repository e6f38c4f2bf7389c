/// The HTTP API's transport: a server that checks the token and finds the leader, and its client.
@NullMarked
package dev.tidewater.node.http;

import org.jspecify.annotations.NullMarked;
