package dev.tidewater.tools.chaos;

/// What a run is judged by.
enum Promise {
    SAVED("Every acknowledged input is in the log, once, at its offset and time"),
    EXACTLY_ONCE("The sinks equal the reference: nothing lost, doubled, reordered or altered"),
    LIVE("So does what live consumers received during the faults"),
    ONE_OWNER("Each bin had one owner at a time, by the outputs' headers and by `owners --history`"),
    MOVES_END("Every move completed or rolled back"),
    RESUMES("Output resumed whenever the faults stopped, and no node stopped by itself");

    final String text;

    Promise(String text) {
        this.text = text;
    }
}
