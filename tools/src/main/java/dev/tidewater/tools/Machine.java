package dev.tidewater.tools;

/// Something that can be kept from running, as a busy host does to a virtual machine.
public interface Machine {
    void stop();

    void resume();
}
