.PHONY: check-long

check-long: build ## Run the long fault campaign: 2,000 faults and 100,000 restores; needs 32 idle cores
	./bilberry check --clusters 32 --duration 2m --tenants 16 --restore-rate 27 --set verify_interval=20s \
		--min-faults 63 --min-restores 3125 --min-tenants 16 --min-writes 4000 $(CHECK_FLAGS)
