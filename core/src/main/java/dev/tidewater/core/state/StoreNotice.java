package dev.tidewater.core.state;

import java.util.List;

/// What the leader tells workers about the store.
///
/// @param whole every lane has been checked, and no live file is known to be damaged
/// @param ageMs none of those checks began longer ago than this
/// @param damaged all such files, or another part of them each second if they are many
public record StoreNotice(boolean whole, long ageMs, List<DamagedFile> damaged) {}
