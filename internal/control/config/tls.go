package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

func (c Config) getScheme() string {
	if c.TLSCertFile != "" {
		return "https"
	}
	return "http"
}

// LoadServerTLS returns the listener's TLS configuration, or nil if the node serves plaintext.
// It offers only HTTP/1.1, which connection upgrades between nodes require.
func (c Config) LoadServerTLS() (*tls.Config, error) {
	if c.TLSCertFile == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(c.TLSCertFile, c.TLSKeyFile)
	if err != nil {
		return nil, fmt.Errorf("load tls_cert_file and tls_key_file: %w", err)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate},
		MinVersion:   tls.VersionTLS12,
		NextProtos:   []string{"http/1.1"},
	}, nil
}

// LoadPeerTLS returns the TLS configuration for connections to other nodes.
func (c Config) LoadPeerTLS() (*tls.Config, error) { return LoadClientTLS(c.TLSCAFile) }

// LoadClientTLS returns a configuration that trusts the certificates in caFile,
// or the system's if caFile is empty.
func LoadClientTLS(caFile string) (*tls.Config, error) {
	result := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile == "" {
		return result, nil
	}
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	result.RootCAs = x509.NewCertPool()
	if !result.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", caFile)
	}
	return result, nil
}

// ReadTLSFiles returns the content of each TLS file that c names, to detect a change. The functions that load them report errors.
func (c Config) ReadTLSFiles() (contents [][]byte) {
	for _, path := range []string{c.TLSCertFile, c.TLSKeyFile, c.TLSCAFile} {
		if path != "" {
			content, _ := os.ReadFile(path)
			contents = append(contents, content)
		}
	}
	return contents
}
