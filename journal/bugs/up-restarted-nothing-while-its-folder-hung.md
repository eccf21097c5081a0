# `up` restarted no daemon while its folder hung

- **Found by** a model that tested the operator's tools, with the folder on a paused `bindfs`.
- **How it showed.** An agent that died during a hang of 6 s got its host fenced, and its workers lost their claims.
- **Cause.** One thread read the folder, wrote `up`'s output and the spare list of pids there, and restarted daemons. The stand-in folder was used only if those calls failed.
- **Fix.** All of them run on a side thread (`FolderThread`). A call that takes over 1 s counts as failed, as do later ones until it has ended. A hung folder is then just an unusable one.
- **Not chosen.** Reading only `cluster.toml` aside. A frozen disk answers reads from its cache, and hangs at the first write.
- **Cost.** An agent that dies just as the hang begins is restarted up to 1 s later. A daemon that started from the stand-in restarts once more when the folder is back.
- **Not tried.** NFS, where closing a file with unwritten pages waits: a child closes `up`'s own output as it starts.
- **Test.** `test_up_restarts_a_daemon` in `tests/commands/test_hung_folder.py`.
