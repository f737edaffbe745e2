.PHONY: check-long

check-long: build ## Run the long fault campaign: 2,000 faults and 100,000 restores, about 12 min on 32 cores
	./bilberry check --clusters 8 --duration 10m --tenants 16 --restore-rate 28 \
		--set verify_interval=45s --liveness-timeout 2m \
		--min-faults 250 --min-restores 12500 --min-tenants 63 --min-writes 20000
