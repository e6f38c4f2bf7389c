package org.slf4j.spi;

/** Stands for another release of a library for which the engine has a plug-in. */
public interface SLF4JServiceProvider {}
