# bow-3

See [bow-1](bow-1.md), which the same commit caused.
