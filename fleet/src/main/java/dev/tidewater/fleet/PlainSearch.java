package dev.tidewater.fleet;

import static dev.tidewater.fleet.Codebook.PROTOTYPES;
import static dev.tidewater.fleet.Codebook.distance;
import static dev.tidewater.fleet.Codebook.pair;

/// A search in loops that are simple enough for the compiler to vectorise in part.
final class PlainSearch implements Search {
    @Override
    public int nearest(byte[] bytes, int pairsAt, int[] signals) {
        int[] distances = distances(bytes, pairsAt, signals);
        int least = Integer.MAX_VALUE;
        for (int distance : distances) {
            least = Math.min(least, distance);
        }
        int winner = 0;
        while (distances[winner] != least) {
            winner++;
        }
        return winner;
    }

    /// Copies the signals to locals first, so that the loop reads only the prototypes.
    private static int[] distances(byte[] bytes, int pairsAt, int[] signals) {
        int s0 = signals[0];
        int s1 = signals[1];
        int s2 = signals[2];
        int s3 = signals[3];
        int s4 = signals[4];
        int s5 = signals[5];
        int s6 = signals[6];
        int s7 = signals[7];
        int[] distances = new int[PROTOTYPES];
        for (int p = 0; p < PROTOTYPES; p++) {
            distances[p] = distance(pair(bytes, pairsAt, 0, p), s0, s1)
                    + distance(pair(bytes, pairsAt, 1, p), s2, s3)
                    + distance(pair(bytes, pairsAt, 2, p), s4, s5)
                    + distance(pair(bytes, pairsAt, 3, p), s6, s7);
        }
        return distances;
    }
}
