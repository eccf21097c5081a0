# Upgrading the package removed the library of old workers

- **Found by** a model that tested the operator's commands.
- **How it showed.** A program that was linked against the earlier minor version could not start again.
- **Cause.** The library's name changes with the minor version, and dpkg removes the files that a new package lacks.
- **Fix.** `preinst` diverts the old files while the package is unpacked, so they stay, and removing the package deletes them. A package for each version of the library would be more usual, but the released one already holds its library, and would lose it all the same. The units now also set the limit on open files that the documents speak of.
- **Cost.** Old libraries stay until they are deleted.
- **Test.** `tests/release/test_package_upgrade.py`.
