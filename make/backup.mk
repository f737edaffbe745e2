.PHONY: test-backup-crashes
test-backup-crashes: ## Crash the backup jobs at every store request of 100 seeded workloads
	BILBERRY_CRASH_SEEDS=100 go test ./internal/backup -run CrashAtEachStoreRequest -timeout 1h
