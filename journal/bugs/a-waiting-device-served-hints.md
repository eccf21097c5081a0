# A device that waited for the policy served hints

A lead of a model that read the guards, which a unit test confirmed. A worker's link for beats is let in before the device knows of bans, and could load the shared cache's hints, since `needs_policy` held back only data.
It now holds back the cache's area too. `StandIn.LoadsNoHintWhileTheDeviceWaitsForThePolicy` shows it.
