# A device's restart leaked a release that followed a drop

**Found by** a model that reviewed the worker and the library. A worker dropped 60,000 blocks and released 60,000 more just as its device was killed. Within
about 30 restarts, one of the two claims stayed owned for as long as the worker lived.

The cause, the fix and the test are those of [a release behind a drop](release-after-a-drop-leaks-blocks.md). The restart is what breaks the link.
