package dev.tidewater.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/// Signs what Tidewater writes to lanes that producers can write to as well. For one thread.
public final class Signer {
    static final int SIGNATURE_BYTES = 16;
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;
    private final int lanes;
    private final ByteWriter signed = new ByteWriter();

    public Signer(JobSpec spec) {
        this(spec.secret(), spec.signedLanes());
    }

    /// @param lanes unless it is 0, lanes whose numbers differ by a multiple of this share their signatures. A lane
    ///     that a resize has added can thus read what was signed for the one that had its keys.
    public Signer(String secret, int lanes) {
        this.lanes = lanes;
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /// Appends to `message` a signature of it, of the lane that it is for, and of the record that it goes with.
    void sign(ByteWriter message, LaneId lane, Slice key, Slice value) {
        message.putBytes(signature(new Slice().set(message), lane, key, value));
    }

    /// Whether `message` ends with the signature that [#sign] would give.
    boolean verify(Slice message, LaneId lane, Slice key, Slice value) {
        int length = message.length() - SIGNATURE_BYTES;
        if (length <= 0) {
            return false;
        }
        int end = message.offset() + length;
        byte[] expected = signature(new Slice().set(message.array(), message.offset(), length), lane, key, value);
        return MessageDigest.isEqual(expected, Arrays.copyOfRange(message.array(), end, end + SIGNATURE_BYTES));
    }

    private byte[] signature(Slice message, LaneId lane, Slice key, Slice value) {
        signed.truncate(0);
        signed.putInt(lane.stage());
        signed.putInt(lanes == 0 ? lane.index() : lane.index() % lanes);
        ByteReader.putSized(signed, message);
        ByteReader.putSized(signed, key);
        ByteReader.putSized(signed, value);
        mac.update(signed.array(), 0, signed.length());
        return Arrays.copyOf(mac.doFinal(), SIGNATURE_BYTES);
    }
}
