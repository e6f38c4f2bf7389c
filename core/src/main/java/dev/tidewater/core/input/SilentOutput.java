package dev.tidewater.core.input;

import dev.tidewater.core.bin.OutputFilter;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;

/// Leaves out what an earlier layout of a resized job sends. Exchanges are new in each layout, and so get everything.
record SilentOutput(Stage stage, Splice splice) implements OutputFilter {
    @Override
    public boolean keeps(int channel, long timeMs) {
        return !splice.isSilentAt(timeMs)
                || switch (stage.channels().get(channel)) {
                    case Channel.Exchange _ -> true;
                    case Channel.Forward _ -> splice.forwardsAll();
                    case Channel.Sink _ -> false;
                };
    }
}
