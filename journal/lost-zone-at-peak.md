# A lost zone at peak load

Question for several machines: do bounded polls and lookups let the survivors of a zone recover? On one machine 48 nodes use every core before the loss.
