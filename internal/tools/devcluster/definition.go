package devcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// DefaultNodeCount is the size of a new cluster unless Options.NodeCount is set.
const DefaultNodeCount = 3

const (
	definitionFileName = "definition.json"
	bucketAndPrefix    = "bilberry/dev"
	maxNodeCount       = 1000
	maxShardCount      = 64
)

// definition is what a cluster keeps between runs.
type definition struct {
	AdminToken       string               `json:"admin_token"`
	ClusterSecret    string               `json:"cluster_secret"`
	TokenKey         string               `json:"token_key"`
	Credentials      emulator.Credentials `json:"store_credentials"`
	ExternalStoreURL string               `json:"external_store_url"`
	StoreProfile     string               `json:"store_profile"`
	Settings         map[string]string    `json:"settings"`
	NodePorts        []int                `json:"node_ports"`
	ShardPorts       []int                `json:"shard_ports"`
	// MirrorPorts is nil without a mirror.
	MirrorPorts       []int                `json:"mirror_ports,omitempty"`
	MirrorCredentials emulator.Credentials `json:"mirror_credentials,omitzero"`
	// hasChangedStore is set if the options have replaced the saved store.
	hasChangedStore bool
}

// Exists reports whether directory holds a cluster, running or not.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, definitionFileName))
	return err == nil
}

// loadDefinition returns the saved or a new definition with options applied, and adds its ports to reservations.
func loadDefinition(options Options, reservations *portReservations) (*definition, error) {
	result := &definition{Settings: map[string]string{}}
	err := readJSONFile(filepath.Join(options.Directory, definitionFileName), result)
	if errors.Is(err, fs.ErrNotExist) {
		result.initialize(options)
	} else if err != nil {
		return nil, err
	}
	formerMirrorURL := result.getMirrorStoreURL()
	if err := result.applyOptions(options); err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	storePorts := slices.Concat(result.ShardPorts, result.MirrorPorts)
	if err := reservations.assignPorts(options.Port, result.NodePorts, storePorts); err != nil {
		return nil, err
	}
	copy(result.MirrorPorts, storePorts[copy(result.ShardPorts, storePorts):])
	if result.getStoreURL() == formerMirrorURL && result.getMirrorStoreURL() != formerMirrorURL {
		return nil, failure.Errorf(failure.InvalidRequest,
			"the cluster in %s has moved to its second emulator, so --mirror and --port cannot change", options.Directory)
	}
	if err := result.validate(); err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	return result, nil
}

func (d *definition) initialize(options Options) {
	d.AdminToken, d.ClusterSecret, d.TokenKey = rand.Text(), rand.Text(), rand.Text()+rand.Text()
	if d.ExternalStoreURL = options.StoreURL; d.ExternalStoreURL == "" {
		d.Credentials = emulator.Credentials{AccessKeyID: "bilberry-dev", SecretAccessKey: rand.Text()}
		d.ShardPorts = make([]int, max(1, options.StoreShardCount))
	}
}

func (d *definition) applyOptions(options Options) error {
	nodeCount := cmp.Or(options.NodeCount, len(d.NodePorts), DefaultNodeCount)
	switch {
	case nodeCount < len(d.NodePorts):
		return fmt.Errorf("the cluster in %s has %d nodes and cannot shrink to %d", options.Directory, len(d.NodePorts), nodeCount)
	case options.StoreShardCount != 0 && options.StoreShardCount != len(d.ShardPorts):
		return fmt.Errorf("the cluster in %s uses the store %s, whose shards cannot change", options.Directory, d.getStoreURL())
	case options.StoreURL != "" && options.StoreURL != d.ExternalStoreURL:
		if d.ExternalStoreURL == "" {
			d.Credentials = emulator.Credentials{}
		}
		d.ExternalStoreURL, d.ShardPorts, d.hasChangedStore = options.StoreURL, nil, true
	}
	d.NodePorts = append(d.NodePorts, make([]int, nodeCount-len(d.NodePorts))...)
	d.StoreProfile = cmp.Or(options.StoreProfile, d.StoreProfile, emulator.ProfileS3)
	d.applyMirrorOption(options.HasMirror)
	if d.ExternalStoreURL != "" && d.ExternalStoreURL == d.getMirrorStoreURL() {
		d.Credentials = d.MirrorCredentials
	} else if d.ExternalStoreURL != "" {
		d.Credentials = cmp.Or(options.StoreCredentials, d.Credentials)
	}
	maps.Copy(d.Settings, options.Settings)
	maps.DeleteFunc(d.Settings, func(_, value string) bool { return value == "" })
	return nil
}

// validate rejects what a child would reject, before anything is saved or started.
func (d *definition) validate() error {
	nodeConfig := config.Default()
	nodeConfig.NodeID, nodeConfig.DataDir, nodeConfig.StoreURL = formatNodeID(0), formatNodeID(0), d.getStoreURL()
	nodeConfig.AdvertiseURL = formatURL(d.NodePorts[0])
	nodeConfig.AdminToken, nodeConfig.ClusterSecret, nodeConfig.TokenKeys = d.AdminToken, d.ClusterSecret, []string{d.TokenKey}
	for key, value := range d.Settings {
		switch key {
		case "node_id", "listen", "advertise_url", "data_dir", "store_url", "tls_cert_file", "tls_key_file":
			return fmt.Errorf("%s cannot be overridden in a development cluster", key)
		}
		if err := nodeConfig.ApplyOverrides([]string{key + "=" + value}); err != nil {
			return err
		}
	}
	return cmp.Or(emulator.ValidateProfile(d.StoreProfile), nodeConfig.Validate())
}

func formatNodeID(index int) string { return fmt.Sprintf("node-%d", index+1) }

func (d *definition) listEndpoints() (endpoints []string) {
	for _, port := range d.ShardPorts {
		endpoints = append(endpoints, formatURL(port))
	}
	return endpoints
}

func (d *definition) getStoreURL() string {
	return cmp.Or(d.ExternalStoreURL, emulator.FormatStoreURL(bucketAndPrefix, d.listEndpoints()...))
}

func (d *definition) buildNodeSettings(index int, dataDirectory string) map[string]any {
	settings := map[string]any{
		"node_id":                 formatNodeID(index),
		"listen":                  formatAddress(d.NodePorts[index]),
		"data_dir":                dataDirectory,
		"store_url":               d.getStoreURL(),
		"store_access_key_id":     d.Credentials.AccessKeyID,
		"store_secret_access_key": d.Credentials.SecretAccessKey,
		"admin_token":             d.AdminToken,
		"cluster_secret":          d.ClusterSecret,
		"token_keys":              []string{d.TokenKey},
	}
	if len(d.NodePorts) <= config.Default().LogReplicas {
		settings["log_replicas"] = 0
	}
	if d.hasMirrorProcess() {
		settings["mirror_urls"] = []string{formatURL(d.MirrorPorts[mirrorProcessPortIndex])}
	}
	for key, value := range d.Settings {
		settings[key] = value
	}
	return settings
}
