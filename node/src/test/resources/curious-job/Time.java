package org.apache.kafka.common.utils;

/** Stands for another release of a library that the engine uses. */
public interface Time {}
