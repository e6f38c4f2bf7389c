package dev.tidewater.tools.load;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.tidewater.core.log.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/// A topic whose records' latency is measured, from a time that they carry in a Protobuf field.
///
/// @param name its histograms' tag
/// @param unitUs the microseconds in one unit of that field
public record Output(String name, String topic, int field, int unitUs) {
    public static final Output SCORES = new Output("scores", "fleet.scores", 6, 1);
    public static final Output ALERTS = new Output("alerts", "fleet.alerts", 6, 1);
    public static final Output VEHICLE_WINDOWS = new Output("vehicle_windows", "fleet.vehicle-windows", 2, 1000);
    public static final Output FLEET_WINDOWS = new Output("fleet_windows", "fleet.fleet-windows", 2, 1000);

    /// An input topic, the output that answers each of its events in the same lane, and the other outputs.
    public record Route(String input, Output answers, List<Output> others) {
        public static final Route FLEET =
                new Route("fleet.telemetry", SCORES, List.of(ALERTS, VEHICLE_WINDOWS, FLEET_WINDOWS));

        /// For a relay that copies the events unchanged.
        public static Route passThrough(String input, String output) {
            return new Route(input, new Output(SCORES.name(), output, TelemetryWriter.SENT_US_FIELD, 1), List.of());
        }
    }

    /// When a record's latency starts, or 0 if it does not say.
    long startUs(Slice value) {
        CodedInputStream in = CodedInputStream.newInstance(value.array(), value.offset(), value.length());
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == field) {
                    return in.readInt64() * unitUs;
                }
                in.skipField(tag);
            }
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException("a record of " + topic + " is not Protobuf", e);
        }
    }
}
