# Writes OUT: a source that puts a digest of FILES into a program's comment section, and so into its
# build id.
foreach(file ${FILES})
  file(SHA256 ${file} hash)
  string(SHA256 digest "${digest}${hash}")
endforeach()
file(WRITE ${OUT} "asm(\".ident \\\"sources ${digest}\\\"\");\n")
