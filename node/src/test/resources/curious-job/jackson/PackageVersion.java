package com.fasterxml.jackson.databind.cfg;

import com.fasterxml.jackson.core.Version;

/** Stands for another release of a library that the API brings. */
public final class PackageVersion {
    public static final Version VERSION = new Version(2, 99, 0, null, "jackson", "databind");
}
