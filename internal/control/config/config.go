// Package config loads and validates the settings of a node.
package config

import (
	"log/slog"
	"runtime"
	"time"
)

// Config holds the settings of a node. Every int64 field is a number of bytes.
// docs/operate/configuration.md describes each key.
type Config struct {
	NodeID        string `key:"node_id"`
	Listen        string `key:"listen"`
	AdvertiseURL  string `key:"advertise_url"`
	FailureDomain string `key:"failure_domain"`
	DataDir       string `key:"data_dir"`

	StoreURL             string `key:"store_url"`
	StoreAccessKeyID     string `key:"store_access_key_id"`
	StoreSecretAccessKey string `key:"store_secret_access_key" secret:"true"`
	StoreEncryption      string `key:"store_encryption"`
	StoreKMSKeyID        string `key:"store_kms_key_id"`
	StoreCAFile          string `key:"store_ca_file"`

	AdminToken    string `key:"admin_token" secret:"true"`
	ClusterSecret string `key:"cluster_secret" secret:"true"`
	// TokenKeys verify tenant tokens. The first one signs new tokens.
	TokenKeys      []string `key:"token_keys" secret:"true"`
	TLSCertFile    string   `key:"tls_cert_file"`
	TLSKeyFile     string   `key:"tls_key_file"`
	TLSCAFile      string   `key:"tls_ca_file"`
	AllowPlaintext bool     `key:"allow_plaintext"`
	// CORSAllowedOrigins may call the SQL routes from a browser.
	CORSAllowedOrigins []string `key:"cors_allowed_origins"`
	// MirrorURLs are the `store mirror` processes whose status the fleet summary includes.
	MirrorURLs []string `key:"mirror_urls"`

	// AuditAdminTokenSQL records the SQL of the admin token like that of staff. It is off, because each request then waits
	// for two fsyncs (journal/audit-log.md). Turn it on if no application uses that token.
	AuditAdminTokenSQL bool          `key:"audit_admin_token_sql"`
	AuditRetention     time.Duration `key:"audit_retention"`

	Retention          time.Duration `key:"retention"`
	GCGrace            time.Duration `key:"gc_grace" zero:"allowed"`
	VerifyInterval     time.Duration `key:"verify_interval"`
	DormantAfter       time.Duration `key:"dormant_after"`
	SuspectTimeout     time.Duration `key:"suspect_timeout"`
	FailoverTimeout    time.Duration `key:"failover_timeout" zero:"allowed"`
	FoundingDelay      time.Duration `key:"founding_delay" zero:"allowed"`
	Rebalance          bool          `key:"rebalance"`
	LogReplicas        int           `key:"log_replicas" zero:"allowed"`
	MaxLogBytes        int64         `key:"max_log_bytes"`
	MinFreeDiskBytes   int64         `key:"min_free_disk_bytes" zero:"allowed"`
	Acknowledge        string        `key:"acknowledge"`
	CommitInterval     time.Duration `key:"commit_interval" zero:"allowed"`
	PackInterval       time.Duration `key:"pack_interval"`
	HedgeAfter         time.Duration `key:"hedge_after" zero:"allowed"`
	CompactionInterval time.Duration `key:"compaction_interval"`
	IdleTimeout        time.Duration `key:"idle_timeout"`
	BackgroundWorkers  int           `key:"background_workers"`
	// BackgroundBandwidth is in bytes per second. Zero is unlimited.
	BackgroundBandwidth int64 `key:"background_bandwidth" zero:"allowed"`

	// SparseThresholdBytes is the size from which a copy is served before it is downloaded.
	SparseThresholdBytes int64 `key:"sparse_threshold_bytes" zero:"allowed"`
	// RewindSwitchBytes is the difference from which an in-place restore may switch to a sparse copy. Zero disables that.
	RewindSwitchBytes int64 `key:"rewind_switch_bytes" zero:"allowed"`
	// A tenant of StandbySizeBytes, or with StandbyCommitRate commits per second, has a standby. Zero disables a rule.
	StandbySizeBytes  int64 `key:"standby_size_bytes" zero:"allowed"`
	StandbyCommitRate int   `key:"standby_commit_rate" zero:"allowed"`

	ShutdownTimeout    time.Duration `key:"shutdown_timeout"`
	QueryTimeout       time.Duration `key:"query_timeout"`
	TransactionTimeout time.Duration `key:"transaction_timeout"`
	SQLMemoryLimit     int64         `key:"sql_memory_limit"`
	MaxImportBytes     int64         `key:"max_import_bytes"`
	MaxRequestBytes    int64         `key:"max_request_bytes"`
	MaxRequests        int           `key:"max_requests"`
	MaxTenantRequests  int           `key:"max_tenant_requests"`
	// TenantRequestRate is in SQL requests per second. Zero is unlimited.
	TenantRequestRate int `key:"tenant_request_rate" zero:"allowed"`
	MaxOperations     int `key:"max_operations"`

	LogLevel slog.Level `key:"log_level"`
}

// The values of Config.Acknowledge.
const (
	AcknowledgeReplica = "replica"
	AcknowledgeStore   = "store"
)

// Default returns the default of every optional setting.
func Default() Config {
	return Config{
		Listen:             "127.0.0.1:8080",
		Retention:          720 * time.Hour,
		AuditRetention:     400 * 24 * time.Hour,
		GCGrace:            time.Hour,
		VerifyInterval:     24 * time.Hour,
		DormantAfter:       time.Hour,
		SuspectTimeout:     2 * time.Second,
		FailoverTimeout:    3 * time.Second,
		FoundingDelay:      12 * time.Second,
		Rebalance:          true,
		LogReplicas:        2,
		MaxLogBytes:        8 << 30,
		MinFreeDiskBytes:   512 << 20,
		Acknowledge:        AcknowledgeReplica,
		CommitInterval:     5 * time.Millisecond,
		PackInterval:       225 * time.Millisecond,
		HedgeAfter:         135 * time.Millisecond,
		CompactionInterval: 5 * time.Minute,
		IdleTimeout:        time.Minute,
		BackgroundWorkers:  max(2, runtime.GOMAXPROCS(0)/4),
		ShutdownTimeout:    5 * time.Minute,
		QueryTimeout:       30 * time.Second,
		TransactionTimeout: 10 * time.Second,
		SQLMemoryLimit:     256 << 20,
		MaxImportBytes:     128 << 30,
		MaxRequestBytes:    32 << 20,
		MaxRequests:        8192,
		MaxTenantRequests:  2048,
		MaxOperations:      256,

		SparseThresholdBytes: 1 << 20,
		RewindSwitchBytes:    64 << 20,
		StandbySizeBytes:     4 << 30,
		StandbyCommitRate:    50,
	}
}

// LogValue implements slog.LogValuer. It omits the secrets.
func (c Config) LogValue() slog.Value {
	var attributes []slog.Attr
	for _, setting := range c.listSettings() {
		if !setting.secret {
			attributes = append(attributes, slog.Any(setting.key, setting.value.Interface()))
		}
	}
	return slog.GroupValue(attributes...)
}

// String returns the settings without the secrets.
func (c Config) String() string { return c.LogValue().String() }
