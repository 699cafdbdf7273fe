# Version 1.1 took the replicas for corrupt once a newer server had run

Found by independent testing of the upgrade. The new servers were started and stopped, and no host joined. Version 1.1 then called every file corrupt. That looked like the loss of both
copies, whose remedy removes the files.

The replica record's check code lies in bytes that 1.1 reads as the state, and was stored before any feature bit. A server now first sets bit 64, so 1.1 asks for an upgrade.

Bit 32 was no alternative: a host sets that only after it has seen that no older host remains. Moving the check code would let 1.1 run, but that leaves the content checksum behind, and
the next upgrade would then refuse both files.

Cost: a replicated pool cannot return to 1.1 after its new servers have had a role. Test: `TwoFailuresTest.FileOfVersion11GetsTheFeatureBitWithItsFirstRole`.
