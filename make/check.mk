.PHONY: check-long check-endurance

check-long: build ## Run the long fault campaign: 2,000 faults and 100,000 restores; needs 32 idle cores
	./bilberry check --clusters 32 --duration 2m25s --tenants 16 --restore-rate 27 --set verify_interval=20s \
		--min-faults 77 --min-restores 3777 --min-tenants 16 --min-writes 6042 $(CHECK_FLAGS)

check-endurance: build ## Run 8 clusters for 12 min each, so that forks and generations accumulate; needs 32 idle cores
	./bilberry check --clusters 8 --duration 12m --tenants 16 --restore-rate 28 --set verify_interval=45s --liveness-timeout 2m \
		--min-faults 300 --min-restores 15000 --min-tenants 63 --min-writes 24000 $(CHECK_FLAGS)
