/// Runs the production workers and coordinators in a simulated world. One seed fixes the whole run.
@NullMarked
package dev.tidewater.sim;

import org.jspecify.annotations.NullMarked;
