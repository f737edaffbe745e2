.PHONY: test-large

SNAPSHOT_GB ?= 60
VACUUM_GB ?= 3
MOVE_GB ?= 10

# LARGE_FLAGS may place the data, such as -database-dir /dev/shm -store-dirs /mnt/a,/mnt/b.
test-large: ## Snapshot 60 GB under load, faults and kills; VACUUM 3 GB; move 10 GB (needs twice SNAPSHOT_GB of space)
	$(GO) test -count=1 -timeout 3h -v ./test/large -snapshot-gb $(SNAPSHOT_GB) -vacuum-gb $(VACUUM_GB) -move-gb $(MOVE_GB) $(LARGE_FLAGS)
