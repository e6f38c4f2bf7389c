package dev.tidewater.state;

/// Where in the store a run or an extra starts.
record StorePlace(StoreFile file, int offset) {}
