package dev.tidewater.state.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PagesTest {
    /// Otherwise a habit could point into some other cell's value, which a user can make look like a cell.
    @Test
    void aStampedReferenceLapsesWithItsPageAlthoughTheNumberIsUsedAgain() {
        Memory memory = new Memory(1 << 20);
        Memory.Account account = memory.open();
        Pages pages = new Pages(account);
        int reference = pages.allocate(Memory.PAGE_BYTES);
        long stamped = pages.stamp(reference);
        assertThat(pages.unstamp(stamped)).isEqualTo(reference);

        pages.free(pages.takeOldest());
        assertThat(pages.allocate(Memory.PAGE_BYTES)).isEqualTo(reference);
        assertThat(pages.unstamp(stamped)).isZero();

        pages.close();
        account.close();
        memory.close();
    }
}
