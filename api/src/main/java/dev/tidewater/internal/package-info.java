/// What the engine and the reference run share, and the API's classes are built on. Jobs must not use the packages
/// below this one, which may change in any release.
package dev.tidewater.internal;
